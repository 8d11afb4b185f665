package shape

// MaxTiles bounds the family's page.
const MaxTiles = 1000

// Face is how a tile looks, and what a tap on it does.
type Face string

// The faces. The first five are controls.
const (
	Switch  Face = "switch"
	Slider  Face = "slider"
	Buttons Face = "buttons"
	Entry   Face = "field"
	Clock   Face = "time"
	Reading Face = "reading"
	Picture Face = "picture"
	Chart   Face = "chart"
)

// Tile is one thing on the family's page. Nothing in the core reads it.
type Tile struct {
	Name  string `json:"name"`
	Room  string `json:"room,omitempty"`
	Label string `json:"label"`
	As    Face   `json:"as"`
	// From is the component that it shows, and Field the part of its records, with dots between the steps.
	// Type is that of what it shows, and is empty for a chart.
	From  string `json:"from,omitempty"`
	Field string `json:"field,omitempty"`
	Type  string `json:"type,omitempty"`
	// Set is the input that a control sends to.
	Set string `json:"set,omitempty"`
	// Why is set if the family may see what led to its values.
	Why bool `json:"why,omitempty"`
	// SeenBy and SetBy, unless nil, name the only ones in the family who get the tile, and who may use its control.
	SeenBy *[]string `json:"seen_by,omitempty" since:"6"`
	SetBy  *[]string `json:"set_by,omitempty" since:"6"`

	Unit   string `json:"unit,omitempty"`
	Digits *int64 `json:"digits,omitempty"`
	// On and Off are its words for true and false.
	On  string `json:"on,omitempty"`
	Off string `json:"off,omitempty"`

	// A control sends nothing below Min or above Max, and only its Choices if it has any.
	Min     *float64 `json:"min,omitempty"`
	Max     *float64 `json:"max,omitempty"`
	Step    float64  `json:"step,omitempty"`
	Choices []Choice `json:"choices,omitempty"`

	// A chart draws only Key, unless that is empty.
	Key string `json:"key,omitempty"`
}

// Choice is a value that a control offers. JSON is text, so that no reader rounds it.
type Choice struct {
	Label string `json:"label"`
	JSON  string `json:"json"`
}

// DisplayKeep is how many values a display keeps unless it says otherwise.
const DisplayKeep = 20
