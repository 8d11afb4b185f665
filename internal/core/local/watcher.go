package local

// Watcher returns an Env, or one that it wraps, as a T. Only a simulated host is one, to hear what the log does not say.
func Watcher[T any](env Env) (watcher T, found bool) {
	if watcher, found = env.(T); found {
		return watcher, true
	}
	if wrapper, wraps := env.(interface{ Unwrap() Env }); wraps {
		return Watcher[T](wrapper.Unwrap())
	}
	return watcher, false
}
