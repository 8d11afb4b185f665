input "word" { type = string }
input "row" { type = { "cafe\u0301" = string, n = float } }

map "same" {
  from = word
  to   = [value == "e\u0301", value == "\u00e9", value == "é", normalize(value) == "é"]
}

map "spelt" {
  from = row
  to = [value["cafe\u0301"], "\u212a \"$${\u2126\" \\u0301 ${~ value.n ~} o\u0308", <<-END
    é \u0301
      ${value.n}å
    END
  ]
}

format "sheet" {
  from    = row
  as      = "csv"
  columns = ["cafe\u0301", "n"]
}

file "written" {
  from = sheet
  path = "sheet.csv"
  line = value
}
