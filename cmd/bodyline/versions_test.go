package main

import (
	"crypto/tls"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
)

func TestAMemberOfAnotherVersionIsNamed(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	a, b, addr := root+"/a", root+"/b", vacantAddr(t)
	succeed(t, "init", "--dir", a, "--name", "a", "--listen", "127.0.0.1:0")
	runHost(t, a)
	succeed(t, "join", fetch[struct{ Code string }](t, "invite", "--dir", a).Code, "--dir", b, "--name", "b", "--listen", addr)

	older, err := tls.Listen("tcp", addr, &tls.Config{
		NextProtos:     []string{"bodyline/1"},
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return new(tls.Certificate), nil },
	})
	must(t, err)
	defer older.Close()
	go func() {
		for conn, err := older.Accept(); err == nil; conn, err = older.Accept() {
			_ = conn.(*tls.Conn).Handshake() // It fails, as it should.
			conn.Close()
		}
	}()
	await(t, a, "the remedy", func(s bodyline.Status) bool {
		return strings.Contains(s.Advice, "one version of Bodyline here and on b")
	})
	expect(t, 0, "Tried b at "+addr+": it runs another version", "", "status", "--dir", a)
}
