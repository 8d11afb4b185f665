# Counts the messages on each topic under qos2, through the Body's own broker.
mqtt_in "numbers" {
  topic = "qos2/+"
  emit  = topic
}

fold "counts" {
  from  = numbers
  key   = value
  start = 0
  next  = state + 1
  emit  = { topic = value, count = state }
}

mqtt_out "report" {
  from    = counts
  topic   = "${value.topic}/count"
  payload = value.count
  qos     = 2
}
