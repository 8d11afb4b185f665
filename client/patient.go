package client

import (
	"context"
	"time"
)

// dialPatiently is dialAny for a request that no host has answered. If a silent host is its only hope, it waits
// as long as a host that is only busy may need.
func (c *Client) dialPatiently(ctx context.Context, targets []target) (dialled, error) {
	began := time.Now()
	conn, failure := c.dialAny(ctx, targets)
	if failure == nil || time.Since(began) < dialTimeout {
		return conn, failure
	}
	ctx, cancel := context.WithTimeout(ctx, longDialTimeout)
	defer cancel()
	if conn, err := race(ctx, targets, 0, c.keepDialling, func(dialled) bool { return true }); err == nil {
		return conn, nil
	}
	return dialled{}, failure
}

// keepDialling has no limit but ctx. It repeats a dial that fails, so that a host which returns is not missed for a silent one.
func (c *Client) keepDialling(ctx context.Context, t target) (dialled, error) {
	for ctx = unpaced(ctx); ; {
		conn, err := c.dial(ctx, t)
		if err == nil {
			return dialled{conn, t}, nil
		}
		select {
		case <-time.After(probePause):
		case <-ctx.Done():
			return dialled{}, err
		}
	}
}

// unpaced lifts the limit on each round trip of a paced attempt.
func unpaced(ctx context.Context) context.Context {
	ctx.Value(paceKey{}).(*time.Timer).Stop()
	return context.WithValue(ctx, paceKey{}, nil)
}
