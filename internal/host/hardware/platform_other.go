//go:build !darwin

package hardware

func platformUUID() string { return "" }
