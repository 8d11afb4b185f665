package archive

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"filippo.io/age"

	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host/backup/place"
	"github.com/hearthnet/bodyline/internal/lab/seaweed"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

var (
	dawn = time.Date(2030, 1, 1, 3, 0, 0, 0, time.UTC)
	year = view.Retention{Recent: 3, Daily: 7, Weekly: 4, Monthly: 12}
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// thinned adds a backup for each date, and thins after each.
func thinned(dates []time.Time, keep view.Retention) (kept []Name) {
	for i, at := range dates {
		name := Name{Body: "aa", Height: uint64(i), At: at}
		gone := surplus(name, kept, keep)
		kept = append([]Name{name}, slices.DeleteFunc(kept, func(n Name) bool { return slices.Contains(gone, n) })...)
	}
	return kept
}

func days(count int) (dates []time.Time) {
	for day := range count {
		dates = append(dates, dawn.AddDate(0, 0, day))
	}
	return dates
}

func TestThinningKeepsDaysWeeksAndMonths(t *testing.T) {
	var got []string
	for _, name := range thinned(days(100), view.Retention{Recent: 1, Daily: 2, Weekly: 3, Monthly: 4}) {
		got = append(got, name.At.Format("Jan 2"))
	}
	if want := []string{"Apr 10", "Apr 9", "Apr 7", "Mar 31", "Feb 28", "Jan 31"}; !slices.Equal(got, want) {
		t.Errorf("kept %v, want %v", got, want)
	}
}

func TestAWrongClockCostsOnePeriodAndNeverTheNewest(t *testing.T) {
	testkit.Long(t)
	right := thinned(days(400), year)
	random := rand.New(rand.NewPCG(1, 1))
	for range 100 {
		wrong, dates := time.Date(1970+random.IntN(200), 6, 6, 0, 0, 0, 0, time.UTC), days(400)
		for hour := range 1 + random.IntN(20) {
			dates = append(dates, wrong.Add(time.Duration(hour)*time.Hour))
		}
		kept := thinned(append(dates, dawn.AddDate(0, 0, 400)), year)
		if kept[0].Height != uint64(len(dates)) || kept[1].Height != uint64(len(dates)-1) {
			t.Fatalf("after %v, the newest are gone: %v", wrong, kept)
		}
		// The two new days push two out, and the wrong date one week and one month.
		if lost := slices.DeleteFunc(slices.Clone(right), func(n Name) bool { return slices.Contains(kept, n) }); len(lost) > 4 {
			t.Fatalf("%v cost %v", wrong, lost)
		}
	}
}

// filler yields so many values of 64 KiB, and then fails if it has an error.
type filler struct {
	count int
	err   error
}

func (f filler) Each(visit func(key, value []byte) bool) error {
	value := bytes.Repeat([]byte("v"), 64<<10)
	for i := 0; i < f.count && visit(fmt.Append(nil, i), value); i++ {
	}
	return f.err
}

// rotting flips a bit of what it stores.
type rotting struct{ place.Place }

func (r rotting) Put(ctx context.Context, name string, write func(io.Writer) error, check func(io.Reader) error) error {
	return r.Place.Put(ctx, name, func(w io.Writer) error {
		var whole bytes.Buffer
		err := write(&whole)
		whole.Bytes()[whole.Len()/2] ^= 1
		_, _ = whole.WriteTo(w)
		return err
	}, check)
}

func TestAPlaceGetsOnlyWholeBackupsAndLosesOnlyItsOwn(t *testing.T) {
	testkit.Long(t)
	for kind, where := range map[string]func(testing.TB) string{"folder": testing.TB.TempDir, "bucket": func(t testing.TB) string { return seaweed.Start(t) + "//a b+c//d/" }} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			identity, err := age.GenerateX25519Identity()
			must(t, err)
			ctx, where, keys := t.Context(), where(t), Keys{Identity: "\ufeff" + identity.String() + "\r\n", Access: seaweed.AccessKey, Secret: seaweed.SecretKey}
			in, err := Visit(where, keys)
			must(t, err)
			name := func(body string, height uint64) Name { return Name{Body: body, Height: height, At: dawn, Member: 1} }
			put := func(in place.Place, n Name, source filler) error {
				_, err := Put(ctx, in, n, source, []string{identity.Recipient().String()}, func(int) error { return nil })
				return err
			}
			holds := func(want ...string) {
				t.Helper()
				got, err := in.List(ctx, "")
				if slices.Sort(want); err != nil || !slices.Equal(got, want) {
					t.Fatalf("the place has %v, want %v (%v)", got, want, err)
				}
			}

			const twoParts = 150
			if put(in, name("aa", 1), filler{twoParts, io.ErrUnexpectedEOF}) == nil || put(rotting{in}, name("aa", 2), filler{count: 3}) == nil {
				t.Error("a backup that was cut short or damaged counts")
			}
			holds()

			good, later, foreign, copied := name("aa", 5), name("aa", 6), name("aabb", 1), name("aa", 1).String()+".copy"
			for _, n := range []Name{name("aa", 3), name("aa", 4), later, foreign} {
				must(t, put(in, n, filler{count: 1}))
			}
			must(t, put(in, good, filler{count: twoParts}))
			must(t, in.Put(ctx, copied, func(w io.Writer) error { _, err := w.Write([]byte("mine")); return err }, func(io.Reader) error { return nil }))
			// What a host leaves that is lost in the middle of a backup.
			if kind == "folder" {
				must(t, os.WriteFile(in.Locate(name("aa", 2).String()+".partial-1"), nil, 0o600))
			} else {
				lost, lose := context.WithCancel(ctx)
				_ = in.Put(lost, name("aa", 2).String(), func(w io.Writer) error {
					_, err := w.Write([]byte("begun"))
					lose()
					return err
				}, nil)
			}
			unfinished := func() (count int) {
				must(t, in.Sweep(ctx, "", func(string) bool { count++; return false }))
				return count
			}
			before := unfinished()
			must(t, Thin(ctx, in, good, view.Retention{Recent: 1}))
			if after := unfinished(); before != 1 || after != 0 {
				t.Errorf("%d unfinished before the thinning, and %d after", before, after)
			}
			holds(good.String(), later.String(), foreign.String(), copied)

			if _, err := Find(ctx, where, keys); err == nil || !strings.Contains(err.Error(), "2 Bodies") {
				t.Errorf("the newest of two Bodies: %v", err)
			}
			file, err := Open(ctx, in.Locate(good.String()), keys)
			must(t, err)
			count := 0
			if err := file.Each(func(_, _ []byte) bool { count++; return true }); err != nil || count != twoParts {
				t.Errorf("read %d values: %v", count, err)
			}
		})
	}
}

func FuzzNames(f *testing.F) {
	f.Add("aa-00000005-20300101T030000Z-1.age")
	f.Add("https://example.com/bucket/a%20b?region=x")
	f.Fuzz(func(t *testing.T, text string) {
		if name, ok := parseName(text); ok && (name.String() != text || strings.Contains(text, "/")) {
			t.Errorf("%q passes for %v", text, name)
		}
		if !place.IsURL(text) || place.Check(text) != nil {
			return
		}
		in, err := Visit(text, Keys{Access: "a", Secret: "s"}) // This dials nothing.
		if err != nil {
			return
		}
		if where, name, err := place.Split(in.Locate("x.age")); err != nil || name != "x.age" || !place.IsURL(where) {
			t.Errorf("a file in %q is %q in %q: %v", text, name, where, err)
		}
	})
}
