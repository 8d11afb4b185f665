input "numbers" { type = int }

map "inverse" {
  from = numbers
  to   = 100 / value
}

group "alert" {
  param "of" {}
  emit = text

  map "text" {
    from = param.of
    to   = "${value.kind} ${value.subject}"
  }

  # This fails on all that it hears.
  map "fragile" {
    from = text
    to   = 100 / (length(value) * 0)
  }
}

alert "failures" { of = errors }
alert "absences" { of = troubles }

output "told" { from = [failures, absences] }
