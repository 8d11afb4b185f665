# Says once that the washer has finished: its power was high, and has been low for two minutes.
name = "washer"

const {
  broker = "mqtt://127.0.0.1:1883"
}

# A Tasmota plug.
mqtt_in "watts" {
  broker       = const.broker
  topic        = "tele/washer/SENSOR"
  path         = ["ENERGY", "Power"]
  type         = float
  skip_missing = true
}

# A pause to soak is shorter than two minutes, and the lamp in the door draws less than 50 W.
script "finished" {
  from  = watts
  start = { washing = false, low_since = null }
  next = {
    washing   = state.washing || value > 50
    low_since = state.washing && value < 5 ? coalesce(state.low_since, now) : null
  }
  deadline = state.low_since == null ? null : state.low_since + "2m"
  timeout  = { washing = false, low_since = null }
  send     = previous.washing && !state.washing ? ["The washer has finished."] : []
}

mqtt_out "notice" {
  from   = finished
  broker = const.broker
  topic  = "home/notices"
}
