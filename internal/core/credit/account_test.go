package credit

import "testing"

func TestTheLargestBodyMeetsItsBoundWhileOthersHaveRoom(t *testing.T) {
	account := Account{Bytes: 1000}
	large, small := Draw{From: &account}, Draw{From: &account}
	if most := large.Hold(800); most != 800 {
		t.Fatalf("a Body that is alone may have %d", most)
	}
	if mine, theirs := small.Hold(100), large.Hold(800); mine != 160 || theirs != 720 {
		t.Fatalf("the small one may have %d, and the large one %d", mine, theirs)
	}
	if large.Hold(0); small.Hold(100) != 800 {
		t.Fatal("what was given back is still counted")
	}
}
