package loop

func newPoller(l *Loop) poller { return newPlainPoller(l) }
