// Runs a client of MQTT.js for each role. A line of input is "CLIENT TOPIC PAYLOAD", and one of output "CLIENT PAYLOAD".
const mqtt = require("mqtt");
const readline = require("readline");

const publishers = {};
for (const role of JSON.parse(process.argv[1])) {
  const client = mqtt.connect(`mqtt://${role.Addr}`, {
    clientId: role.Name, clean: role.Clean, protocolVersion: role.Version, keepalive: role.KeepAlive,
    reconnectPeriod: 200, connectTimeout: 2000, reconnectOnConnackError: true, resubscribe: false,
    properties: { sessionExpiryInterval: role.Clean ? 0 : 3600 },
  });
  client.on("error", () => {}); // a lost connection, which it gets over by itself
  client.on("connect", () => role.Topics && client.subscribe(role.Topics, { qos: role.QoS }, () => {}));
  client.on("message", (_, payload) => console.log(role.Name, payload.toString("utf8", 0, 40)));
  publishers[role.Name] = (topic, payload) => client.publish(topic, payload, { qos: role.QoS }, () => {});
}
readline.createInterface({ input: process.stdin }).on("line", (line) => {
  const [name, topic, payload] = line.split(" ");
  publishers[name](topic, payload);
});
