package shape

// Sequel begins the name of a timer by which a call hands the rest of its work to another. No key can begin so, since it is not text.
const Sequel = "\xffsequel "
