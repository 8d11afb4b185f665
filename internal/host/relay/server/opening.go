package server

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/internal/host/relay"
)

const (
	// openingTimeout is how long a connection has to say what it is for, and a line to finish its handshake.
	openingTimeout = 10 * time.Second
	// maxOpeningBytes is several times any browser's hello, or a line's whole handshake.
	maxOpeningBytes = 16 << 10
)

// opening is how a connection begins.
type opening struct {
	// answers is set for a call back. Anything else is TLS, of which raw was read.
	answers *relay.Ticket
	raw     []byte
	isLine  bool
	// label is the start of the server name.
	label string
}

// readOpening reads a call back's Signal or a TLS hello.
func readOpening(r io.Reader) (o opening, _ error) {
	const tlsHandshake = 22
	var raw bytes.Buffer
	r = io.TeeReader(io.LimitReader(r, maxOpeningBytes), &raw)
	var first [1]byte
	if _, err := io.ReadFull(r, first[:]); err != nil {
		return o, malformed
	}
	r = io.MultiReader(bytes.NewReader(first[:]), r)
	switch first[0] {
	case byte(relay.Answer):
		signal, err := relay.ReadSignal(r)
		if err != nil {
			return o, malformed
		}
		return opening{answers: &signal.Ticket}, nil
	case tlsHandshake:
	default:
		return o, notTLS
	}
	// crypto/tls parses the hello, and is stopped before it does anything about it.
	enough := errors.New("enough")
	err := tls.Server(mute{reader: r}, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		o.isLine = slices.Contains(hello.SupportedProtos, relay.Protocol)
		o.label, _, _ = strings.Cut(strings.ToLower(hello.ServerName), ".")
		return nil, enough
	}}).Handshake()
	if !errors.Is(err, enough) {
		return opening{}, malformed
	}
	o.raw = raw.Bytes()
	return o, nil
}

// mute is as much of a connection as reading a hello takes.
type mute struct {
	net.Conn
	reader io.Reader
}

func (m mute) Read(p []byte) (int, error) { return m.reader.Read(p) }
func (mute) Write(p []byte) (int, error)  { return len(p), nil }

// rewound is a connection whose opening is read again.
type rewound struct {
	net.Conn
	reader io.Reader
}

func (r *rewound) Read(p []byte) (int, error) { return r.reader.Read(p) }

// refusal is why a connection was turned away, as the metrics name it.
type refusal string

const (
	malformed   refusal = "malformed"
	notTLS      refusal = "not-tls"
	unknownHost refusal = "unknown-host"
	unadmitted  refusal = "unadmitted"
	homeFull    refusal = "home-full"
	relayFull   refusal = "relay-full"
	unanswered  refusal = "unanswered"
)

var refusals = []refusal{malformed, notTLS, unknownHost, unadmitted, homeFull, relayFull, unanswered}

func (r refusal) Error() string { return string(r) }

// refuse counts a refusal, and tells the caller where its own protocol has a way to.
func (s *Server) refuse(conn net.Conn, err error) {
	why, _ := errors.AsType[refusal](err)
	s.counts.refused.WithLabelValues(string(why)).Inc()
	switch why {
	case notTLS:
		_, _ = conn.Read(make([]byte, 4096)) // To close with a request unread would reset the connection.
		_, _ = io.WriteString(conn, "HTTP/1.0 400 Bad Request\r\nContent-Type: text/plain\r\n\r\nThis is a Bodyline relay. Use the https:// link from `bodyline page`.\n")
	case unknownHost:
		_, _ = conn.Write([]byte{21, 3, 3, 0, 2, 2, 112}) // the alert unrecognized_name
	}
}
