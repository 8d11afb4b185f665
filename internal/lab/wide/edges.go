package wide

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	paho "github.com/eclipse/paho.mqtt.golang"

	"github.com/hearthnet/bodyline/internal/lab"
)

// caller makes HTTP requests of one host.
type caller struct {
	http.Client
	addr, token string
}

func (c *caller) open(ctx context.Context, method, path string, content []byte) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, method, "https://"+c.addr+path, bytes.NewReader(content))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+c.token)
	response, err := c.Do(request)
	if err != nil {
		return nil, err
	}
	return response.Body, nil
}

func (c *caller) send(ctx context.Context, v values, lines []byte) error {
	outcomes, err := c.open(ctx, http.MethodPost, "/v1/send/in", lines)
	if err != nil {
		return err
	}
	return checkAll(outcomes, v.checkSaved)
}

func checkAll(body io.ReadCloser, check func([]byte) error) error {
	defer body.Close()
	text, err := io.ReadAll(body)
	return errors.Join(err, check(text))
}

func (r *run) requests() {
	var issued struct{ Token string }
	r.untimed("token", func(ctx context.Context) error {
		return r.ask(ctx, r.first(), &issued, "token", "issue", "lab", "--role", "use")
	})
	// The host is this run's own, on loopback, and has no certificate authority.
	c := &caller{http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}, r.first().Addr, issued.Token}
	defer c.CloseIdleConnections()
	for _, v := range r.sizes() {
		lines := v.lines()
		r.time("HTTP send and watch "+v.String(), func(ctx context.Context) error {
			deliveries, err := c.open(ctx, http.MethodGet, fmt.Sprint("/v1/watch/out?count=", v.count), nil)
			if err != nil {
				return err
			}
			watched := make(chan error, 1)
			go func() { watched <- checkAll(deliveries, v.checkDelivered) }()
			if err := c.send(ctx, v, lines); err != nil {
				return err
			}
			return <-watched
		})
		r.untimed("reading", func(ctx context.Context) error { return r.recv(ctx, v) })
	}
	one, count := values{1, 28}, r.scaled(100)
	r.time(fmt.Sprint("HTTP send, ", count, " requests in turn"), func(ctx context.Context) (err error) {
		for i := 0; i < count && err == nil; i++ {
			err = c.send(ctx, one, one.lines())
		}
		return err
	})
	r.untimed("reading", func(ctx context.Context) error {
		_, err := r.command(ctx, r.first(), nil, "recv", "out", "--count", fmt.Sprint(count))
		return err
	})
}

const bridge = `
mqtt_in "heard" {
  broker  = "mqtt://%[1]s"
  topic   = "in"
  payload = { n = int, pad = string }
  emit    = { n = value.n + 1, pad = value.pad }
}
mqtt_out "said" {
  from   = heard
  broker = "mqtt://%[1]s"
  topic  = "out"
}
`

func (r *run) mqtt() {
	ctx, stop := context.WithCancel(r.ctx)
	defer stop()
	var device paho.Client
	heard := make(chan []byte, 1<<20)
	r.untimed("starting Mosquitto", func(context.Context) error {
		addr, err := startBroker(ctx, r.cluster.Dir)
		if err != nil {
			return err
		}
		device = paho.NewClient(paho.NewClientOptions().AddBroker("tcp://" + addr).SetConnectRetry(true).SetConnectRetryInterval(10 * time.Millisecond))
		context.AfterFunc(ctx, func() { device.Disconnect(0) })
		if !device.Connect().WaitTimeout(10*time.Second) || !device.Subscribe("out", 1, func(_ paho.Client, m paho.Message) { heard <- m.Payload() }).WaitTimeout(time.Second) {
			return errors.New("the broker does not answer")
		}
		// A retained message is there whenever the source subscribes, so its echo shows that both ends work.
		device.Publish("in", 1, true, values{1, 0}.lines()).Wait()
		return r.deploy(ctx, relay+fmt.Sprintf(bridge, addr), 5)
	})
	r.untimed("the first echo", func(ctx context.Context) error { return echoed(ctx, values{1, 0}, heard) })
	for _, v := range []values{{1, 28}, {r.scaled(5000), 28}, {r.scaled(100), 256 << 10}} {
		r.time("MQTT in and out "+v.String(), func(ctx context.Context) error {
			for i := range v.count {
				device.Publish("in", 1, false, v.appendValue(nil, i, 0))
			}
			return echoed(ctx, v, heard)
		})
	}
	r.untimed("deploy", func(ctx context.Context) error { return r.deploy(ctx, relay, 3) })
}

func echoed(ctx context.Context, v values, heard <-chan []byte) error {
	for i := range v.count {
		select {
		case got := <-heard:
			if !bytes.Equal(got, v.appendValue(nil, i, 1)) {
				return fmt.Errorf("message %d is %.100q", i, got)
			}
		case <-ctx.Done():
			return fmt.Errorf("%d of %d messages came: %w", i, v.count, ctx.Err())
		}
	}
	return nil
}

// startBroker runs Mosquitto on loopback until ctx ends.
func startBroker(ctx context.Context, dir string) (addr string, err error) {
	addr, reservation, err := lab.ReserveAddr()
	if err != nil {
		return "", err
	}
	context.AfterFunc(ctx, func() { _ = reservation.Close() })
	path := filepath.Join(dir, "mosquitto.conf")
	settings := fmt.Sprintf("listener %d 127.0.0.1\nallow_anonymous true\nmax_queued_messages 0\nset_tcp_nodelay true\n", netip.MustParseAddrPort(addr).Port())
	broker := exec.CommandContext(ctx, "mosquitto", "-c", path)
	broker.SysProcAttr = lab.Child()
	if err := errors.Join(os.WriteFile(path, []byte(settings), 0o600), broker.Start()); err != nil {
		return "", err
	}
	go func() { _ = broker.Wait() }()
	return addr, nil
}
