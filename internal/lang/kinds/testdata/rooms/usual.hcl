const {
  usual = "2m"
  names = ["hall", "bath"]
}
