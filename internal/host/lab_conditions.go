package host

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/host/transport/impair"
)

// ConditionsVariable is the environment variable that names a file of Conditions.
const ConditionsVariable = "BODYLINE_CONDITIONS"

// Conditions slows or breaks a host on purpose. docs/lab-conditions.md describes each field.
type Conditions struct {
	Link impair.Profile `json:"link,omitempty"`
	// These list peers by member name or key, or have "*" for all.
	Cut          []string `json:"cut,omitempty"`
	Deaf         []string `json:"deaf,omitempty"`
	SmallPackets []string `json:"small_packets,omitempty"`
	NoDatagrams  []string `json:"no_datagrams,omitempty"`

	ClockOffset Duration     `json:"clock_offset,omitempty"`
	Stopped     []ident.Body `json:"stopped,omitempty"`
	DiskStalled bool         `json:"disk_stalled,omitempty"`
	DiskFull    bool         `json:"disk_full,omitempty"`
	CPUProfile  string       `json:"cpu_profile,omitempty"`

	// These count only as they are when the host is opened.
	SyncDelay    Duration `json:"sync_delay,omitempty"`
	DiskVolatile bool     `json:"disk_volatile,omitempty"`
	MarkerDir    string   `json:"marker_dir,omitempty"`
	MachineDir   string   `json:"machine_dir,omitempty"`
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
	data, err := readText(path)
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
