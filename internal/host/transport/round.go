package transport

import (
	"context"
	"sync"
	"time"
)

const (
	// stagger is the head start that each of a peer's addresses has over the next.
	stagger = 100 * time.Millisecond
	// lapTime is how often a round that drags on looks for addresses to try again.
	lapTime = time.Second
)

// dialRound tries each address that list gives, and returns once no try is under way. Meanwhile it goes on trying those that
// have failed or are new, so that one which hangs in its handshake delays no other. No address is tried twice at once.
func dialRound(ctx context.Context, list func() []string, far bool, relayLag time.Duration, try func(addr string)) {
	first, ended := list(), make(chan string)
	busy, endedAt := map[string]bool{}, map[string]time.Time{}
	attempt := func(addr string) {
		if ctx.Err() == nil {
			try(addr)
		}
		ended <- addr
	}
	for _, addr := range first {
		busy[addr] = true
	}
	go sideBySide(ctx, first, far, relayLag, attempt)
	for laps := time.Tick(lapTime); len(busy) > 0; {
		select {
		case addr := <-ended:
			delete(busy, addr)
			endedAt[addr] = time.Now()
		case <-laps:
			for _, addr := range list() {
				// Without the rest, addresses that time out one just after another would keep the round going.
				if !busy[addr] && time.Since(endedAt[addr]) >= lapTime/2 {
					busy[addr] = true
					go attempt(addr)
				}
			}
		}
	}
}

// sideBySide tries the addresses at once, so that one that swallows packets delays no other. Each direct one has a head start
// over the next, and over the relays. Those wait only for the first if the peer is far, as its last session showed.
func sideBySide(ctx context.Context, addrs []string, far bool, relayLag time.Duration, try func(addr string)) {
	var direct, relayed sync.WaitGroup
	failed := make(chan struct{})
	var lag time.Duration
	for i, addr := range addrs {
		group, wait, cue := &relayed, lag, failed
		if isDirect(addr) {
			group, wait, cue = &direct, time.Duration(i)*stagger, nil
			if lag = relayLag; !far {
				lag += wait
			}
		}
		group.Go(func() {
			select {
			case <-ctx.Done():
			case <-cue:
			case <-time.After(wait):
			}
			try(addr)
		})
	}
	direct.Wait()
	close(failed)
	relayed.Wait()
}
