package sensor_test

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
)

func TestTheFirstOutputOfARelayIsNotSavedInPart(t *testing.T) {
	t.Parallel()
	if known.Bug(t, `got ["2"]`) {
		return
	}
	s := rig.New(t, `sensor "it" { ; command = ["sh", "-c", "echo 216 | head -c 1"] ; type = int ; }`).Start()
	s.Save(1)
	rig.Equal(t, s.Emitted, "error")
}

func TestALineThatPausesAsThePortIsOpenedIsNotSavedInPart(t *testing.T) {
	t.Parallel()
	if known.Rare(t, `got ["8"]`) {
		return
	}
	r := rig.New(t, `sensor "it" { ; file = "port" ; type = int ; }`)
	port := plug(r)
	s := r.Start()
	awaitRaw(t, port)
	time.Sleep(2 * time.Second)
	port.Send("8\n219\n") // the end of 218
	s.Save(1)
	rig.Equal(t, s.Emitted, "219")
}
