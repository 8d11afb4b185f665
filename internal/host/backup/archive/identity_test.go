package archive

import (
	"bufio"
	"bytes"
	"io"
	"strings"
	"testing"

	"filippo.io/age"
	"golang.org/x/text/encoding/unicode"
)

func TestAKeyOpensItsBackupHoweverItWasSaved(t *testing.T) {
	identity, err := age.GenerateX25519Identity()
	must(t, err)
	var sealed bytes.Buffer
	must(t, Encrypt(&sealed, []age.Recipient{identity.Recipient()}, func(io.Writer) error { return nil }))
	open := func(file string) error {
		text, err := ReadIdentity(strings.NewReader(file))
		must(t, err)
		_, err = decrypt(bufio.NewReader(bytes.NewReader(sealed.Bytes())), text)
		return err
	}
	key := identity.String()
	wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(key + "\r\n")
	must(t, err)
	for how, file := range map[string]string{"pasted": key + " \n", "indented": "  # mine\n \t\n\t" + key, "from a page": "\ufeff" + key + "\u00a0", "with CR": "# mine\r" + key + "\r", "as UTF-16": wide} {
		if err := open(file); err != nil {
			t.Errorf("%s: %v", how, err)
		}
	}
	if err := open("# mine\r\n" + key[:len(key)-1]); err == nil || !strings.Contains(err.Error(), "line 2") || strings.Contains(err.Error(), key[20:30]) {
		t.Errorf("a key that is cut short gave %v", err)
	}
}
