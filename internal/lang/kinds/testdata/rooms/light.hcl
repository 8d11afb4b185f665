import = ["rooms/usual.hcl"]

group "light" {
  param "motion" {}
  param "after" { default = const.usual }
  param "level" {}
  emit = lamp

  held "still" {
    from = param.motion
    when = !value
    for  = param.after
  }

  map "lamp" {
    from = still
    to   = "${param.name} to ${param.level * 1.5}"
  }
}
