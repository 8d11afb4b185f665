package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/hearthnet/bodyline/internal/lab/hosts"
)

// nodes is the size of a cluster.
const nodes = 3

// system is a running broker. Its nodes are numbered from 0.
type system interface {
	ways() ways
	// pids lists the servers' processes.
	pids() []int
	// leader is the node that the subscriber's messages depend on most.
	leader(ctx context.Context) (int, error)
	signal(node int, signal syscall.Signal)
	// revive brings a node back, and waits until the cluster is whole.
	revive(ctx context.Context, node int) error
	close()
}

// ways says how clients use a system.
type ways struct {
	// mqtt has an address for each node. So does hooks, if devices send webhooks with token.
	mqtt, hooks []string
	token       string
	// folds is set if a program answers on out/#. Otherwise the subscriber reads the devices' own messages.
	folds bool
}

// setup says how to start a system. program is empty for the usual one.
type setup struct {
	dir, program, cores string
	conditions          hosts.Conditions
}

// starters return the system even if they fail, once there is something to close.
var starters = map[string]func(context.Context, setup) (system, error){
	"bodyline":    func(ctx context.Context, s setup) (system, error) { return startBodyline(ctx, s, false) },
	"webhooks":    func(ctx context.Context, s setup) (system, error) { return startBodyline(ctx, s, true) },
	"mosquitto":   startMosquitto,
	"nats":        func(ctx context.Context, s setup) (system, error) { return startNATS(ctx, s, "2m") },
	"nats-synced": func(ctx context.Context, s setup) (system, error) { return startNATS(ctx, s, "always") },
	"node-red":    startNodeRed,
	"rabbitmq":    startRabbitMQ,
}

// pinned returns a program that runs another on a node's cores.
func (s setup) pinned(node int, program string) (string, error) {
	if s.cores == "" {
		return program, nil
	}
	lists, script := strings.Split(s.cores, "/"), filepath.Join(s.dir, fmt.Sprintf("pinned%d", node))
	// A child that was forked now would keep the script open for writing, and so from being run.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	return script, os.WriteFile(script, fmt.Appendf(nil, "#!/bin/sh\nexec taskset -c %q %q \"$@\"\n", lists[node%len(lists)], program), 0o700)
}
