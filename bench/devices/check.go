package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/eclipse/paho.mqtt.golang/packets"

	"github.com/hearthnet/bodyline/internal/lab"
)

// window times some messages, from when each was scheduled until its answer came.
type window struct {
	offered int64
	micros  lab.Histogram
	// patient is set if a message that had to be sent again counts as late, and not as infinitely late.
	patient bool
}

// millis is a quantile of all the messages that were offered.
func (w *window) millis(q float64) float64 { return w.micros.Quantile(q, w.offered) / 1000 }

type message struct {
	at     time.Duration
	window *window
	value  int32
	// failures counts the times that it was sent in vain, and entered the times that it is known to have passed.
	failures, entered int16
}

// ledger is what one device has been given to send, and what the subscriber has seen of that.
type ledger struct {
	messages []message
	// next is the first message after the last one answered. The fold has taken count of them, which add up to sum.
	next, count, sum int
}

// verdict counts what the subscriber has found amiss.
type verdict struct {
	// doubled counts repeats that QoS 1 allows, and reordered the messages that came after a later one.
	doubled, reordered, wrong atomic.Int64
	firstWrong                atomic.Pointer[string]
}

func (v *verdict) reject(payload []byte) {
	v.wrong.Add(1)
	v.firstWrong.CompareAndSwap(nil, new(fmt.Sprintf("%.200s", payload)))
}

func (l *ledger) appendMessage(dst []byte, device, n, size int) []byte {
	dst = fmt.Appendf(dst, `{"d":%d,"n":%d,"v":%d,"pad":"`, device, n, l.messages[n].value)
	return append(append(dst, bytes.Repeat([]byte{'a' + byte(n%26)}, max(0, size-len(dst)-2))...), `"}`...)
}

// answer has V if the device's message was only forwarded, and Count and Sum if it was folded.
type answer struct {
	D, N, V, Count, Sum int
	Pad                 string
}

func (h *home) take(p *packets.PublishPacket) {
	var a answer
	now := lab.Now()
	if json.Unmarshal(p.Payload, &a) != nil || a.D < 0 || a.D >= len(h.devices) || strings.Trim(a.Pad, string(rune('a'+a.N%26))) != "" {
		h.reject(p.Payload)
		return
	}
	d := h.devices[a.D]
	d.locked(func() {
		if a.N < 0 || a.N >= len(d.messages) || !h.judge(&d.ledger, a, p.Dup, now) {
			h.reject(p.Payload)
		}
	})
}

// judge reports whether an answer is right. again is set if the broker says that it may have sent it before.
func (h *home) judge(l *ledger, a answer, again bool, now time.Duration) bool {
	m := &l.messages[a.N]
	switch {
	case !h.folds && a.V != int(m.value):
		return false
	case !h.folds:
	case a.Count <= l.count:
		return again && m.entered > 0
	case a.Count != l.count+1 || a.Sum != l.sum+int(m.value) || m.entered > m.failures:
		return false
	}
	l.count, l.sum = a.Count, a.Sum
	if m.entered++; m.entered > 1 {
		h.doubled.Add(1)
		return true
	}
	if a.N < l.next {
		h.reordered.Add(1)
	}
	if w := m.window; w != nil && (m.failures == 0 || w.patient) {
		w.micros.Add((now - m.at).Microseconds())
	}
	l.next = max(l.next, a.N+1)
	h.answered.Add(1)
	return true
}
