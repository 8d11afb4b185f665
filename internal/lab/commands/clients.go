package commands

import (
	"bufio"
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"time"

	paho "github.com/eclipse/paho.mqtt.golang"

	"github.com/hearthnet/bodyline/internal/lab"
)

// role says what a client is. Its exported fields are read by clients.cjs.
type role struct {
	Name  string
	Clean bool
	// QoS is that of its subscriptions and its messages.
	QoS byte
	// Version is 4 for MQTT 3.1.1, or 5, which only MQTT.js speaks.
	Version int
	// KeepAlive is in seconds.
	KeepAlive int
	Addr      string
	Topics    []string

	inNode bool
	// delay is the intended wait of a lock's commands.
	delay time.Duration
}

func (r role) String() string {
	library, session := map[bool]string{false: "Paho", true: "MQTT.js"}[r.inNode], map[bool]string{false: "lasting", true: "clean"}[r.Clean]
	return fmt.Sprintf("%s (%s, %s, QoS %d)", r.Name, library, session, r.QoS)
}

// Each library reconnects and repeats by itself. A listener gets the payloads that it hands to its program.
type (
	publisher func(topic, payload string)
	listener  func(client, payload string)
)

const reconnectAfter = 200 * time.Millisecond

func startPaho(ctx context.Context, r role, heard listener) publisher {
	options := paho.NewClientOptions().AddBroker("tcp://" + r.Addr).SetClientID(r.Name).SetCleanSession(r.Clean).SetProtocolVersion(4).
		SetKeepAlive(time.Duration(r.KeepAlive) * time.Second).SetPingTimeout(expiry).SetConnectTimeout(expiry).
		SetConnectRetry(true).SetConnectRetryInterval(reconnectAfter).SetMaxReconnectInterval(reconnectAfter).
		SetDefaultPublishHandler(func(_ paho.Client, m paho.Message) { heard(r.Name, string(m.Payload())) }).
		SetOnConnectHandler(func(c paho.Client) {
			filters := map[string]byte{}
			for _, topic := range r.Topics {
				filters[topic] = r.QoS
			}
			if len(filters) > 0 {
				c.SubscribeMultiple(filters, nil)
			}
		})
	c := paho.NewClient(options)
	c.Connect()
	context.AfterFunc(ctx, func() { c.Disconnect(0) })
	return func(topic, payload string) { c.Publish(topic, r.QoS, false, payload) }
}

//go:embed clients.cjs
var nodeScript string

// CheckSystem says what this machine lacks for the check.
func CheckSystem() error {
	if exec.Command("node", "-e", `require("mqtt")`).Run() != nil {
		return errors.New("MQTT.js is not installed: npm install mqtt, and set NODE_PATH")
	}
	return checkSystem()
}

// startNode runs all the clients of MQTT.js in one process, and returns the publisher of each.
func startNode(ctx context.Context, running *sync.WaitGroup, roles []role, heard listener) (func(client string) publisher, error) {
	settings, _ := json.Marshal(roles)
	node := exec.CommandContext(ctx, "node", "-e", nodeScript, string(settings))
	node.Stderr, node.SysProcAttr = os.Stderr, lab.Child()
	in, err := node.StdinPipe()
	if err != nil {
		return nil, err
	}
	out, err := node.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := node.Start(); err != nil {
		return nil, err
	}
	running.Go(func() {
		for lines := bufio.NewScanner(out); lines.Scan(); {
			client, payload, _ := strings.Cut(lines.Text(), " ")
			heard(client, payload)
		}
		_ = node.Wait() // If it has failed, its locks hear nothing more, which fails the run.
	})
	return func(client string) publisher {
		return func(topic, payload string) { fmt.Fprintln(in, client, topic, payload) }
	}, nil
}
