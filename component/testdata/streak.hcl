input "readings" {
  type = { room = string, celsius = int, battery = optional(int) }
}

streak "heat" {
  from  = readings
  above = 25
}
