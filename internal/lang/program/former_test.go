package program_test

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

func TestAnMQTTOutOfFormat2KeepsItsOrdersUntilADeployWidensThem(t *testing.T) {
	const source = "input \"in\" { type = int }\nmqtt_out \"it\" {\nfrom = in\nbroker = \"mqtt://hub.example\"\ntopic = \"a\"\n}\n"
	p, err := program.Compile("it.hcl", []byte(source), kinds.Builtin(), nil)
	if err != nil {
		t.Fatal(err)
	}
	const former = "{payload = string, topic = string}"
	if !handover.Wider(former, p.Components[1].Outbox) {
		t.Errorf("a deploy would discard waiting orders, to make them %s", p.Components[1].Outbox)
	}
	p.Language, p.Components[1].Outbox = 0, former
	if loaded := program.Load(p, kinds.Builtin())[1]; loaded.Err != nil || loaded.Outbox.String() != former {
		t.Errorf("its orders are %v: %v", loaded.Outbox, loaded.Err)
	}
}
