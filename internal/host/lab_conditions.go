package host

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
	"github.com/hearthnet/bodyline/internal/host/transport/impair"
)

// ConditionsVariable is the environment variable that names a file of Conditions.
const ConditionsVariable = "BODYLINE_CONDITIONS"

// Conditions slows or breaks a host on purpose, so that fault runs need no root. A host reads the file
// when it starts and at each SIGUSR1, and each reading replaces the last. Clients are never impaired.
type Conditions struct {
	// Link delays all that is sent to peers: "home", "bad-wifi" or a duration.
	Link impair.Profile `json:"link,omitempty"`
	// These list peers by member name or key, or have "*" for all. A cut is silent, and one-way.
	Cut          []string `json:"cut,omitempty"`           // nothing reaches them
	Deaf         []string `json:"deaf,omitempty"`          // nothing comes from them
	SmallPackets []string `json:"small_packets,omitempty"` // a write of over 1,200 bytes wedges the connection
	NoDatagrams  []string `json:"no_datagrams,omitempty"`  // UDP to them is dropped
	Far          []string `json:"far,omitempty"`           // if any are listed, Link delays no others
	// Dials, if set, lists the only addresses that the host can dial, as if all others were behind routers.
	Dials []string `json:"dials,omitempty"`

	ClockOffset Duration     `json:"clock_offset,omitempty"` // added to the calendar clock
	Stopped     []ident.Body `json:"stopped,omitempty"`      // their members freeze without a word
	DiskStalled bool         `json:"disk_stalled,omitempty"` // syncs do not return
	DiskFull    bool         `json:"disk_full,omitempty"`    // writes fail
	LostBlob    string       `json:"lost_blob,omitempty"`    // one sync of a large value fails, and its file is linked here
	CPUProfile  string       `json:"cpu_profile,omitempty"`  // taken while this is set; PATH.heap follows

	// These count only as they are when the host is opened.
	SyncDelay    Duration `json:"sync_delay,omitempty"`    // added to every sync
	DiskVolatile bool     `json:"disk_volatile,omitempty"` // a kill loses what is not synced
	MarkerDir    string   `json:"marker_dir,omitempty"`    // emptying it plays a reboot
	MachineDir   string   `json:"machine_dir,omitempty"`   // stands for /sys; changing it plays other hardware
	Unpacked     bool     `json:"unpacked,omitempty"`      // the folder is from an archive and has no original, so it can be vouched for
	// Ceiling stands for Options.Ceiling, so that one build can play an upgrade.
	Ceiling version.Number `json:"ceiling,omitempty"`
	// ReadableRemote leaves a remote holder readable, as one is that joined before version 6.
	ReadableRemote bool `json:"readable_remote,omitempty"`
}

// Duration is a time.Duration whose text form is such as "4ms".
type Duration time.Duration

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(time.Duration(d).String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	*d = Duration(parsed)
	return err
}

func (c *Conditions) check() error {
	if c.SyncDelay < 0 {
		return errors.New("sync_delay is negative")
	}
	_, err := c.Link.Delay(nil)
	return err
}

func readConditions(path string) (*Conditions, error) {
	data, err := hostdir.ReadText(path)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", ConditionsVariable, err)
	}
	c := new(Conditions)
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err = decoder.Decode(c); err == nil {
		err = c.check()
	}
	if err == nil && decoder.More() {
		err = errors.New("there is more after the first object")
	}
	if err != nil {
		return nil, fmt.Errorf("lab conditions in %s: %w", path, err)
	}
	return c, nil
}
