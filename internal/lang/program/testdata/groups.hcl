const {
  limit = 10
}

group "sieve" {
  param "from" {}
  param "when" { default = value > 0 }
  emit = kept

  filter "kept" {
    from = param.from
    when = param.when
  }
}

group "sieves" {
  param "from" {}
  param "below" {}
  emit = second

  sieve "first" { from = param.from }
  sieve "second" {
    from = first
    when = value < param.below
  }
}

output "out" { from = late }

delay "late" {
  from = size.other
  type = int
  for  = "1s"
}

route "size" {
  from  = [up, again]
  ports = { small = value < const.limit }
}

delay "again" {
  from = size.small
  type = int
  for  = "1s"
}

sieves "up" {
  from  = n
  below = const.limit * 2
}

input "n" { type = int }
