// Has MQTT.js send numbers to itself through each scheme, at QoS 2, while the test takes hosts away.
// Each client knows every host. It answers each line of input once all have had more numbers,
// and ends with its input, once all have had every number once and in order.
const mqtt = require("mqtt");
const readline = require("readline");

const { ca, ports } = JSON.parse(process.argv[2]);
const until = async (holds) => {
  while (!holds()) await new Promise((resolve) => setTimeout(resolve, 10));
};

async function pair(protocol, protocolVersion) {
  const topic = `numbers/${protocol}/${protocolVersion}`;
  const connect = (role) =>
    mqtt.connect({
      protocol, protocolVersion, ca, servers: ports[protocol].map((port) => ({ host: "127.0.0.1", port, protocol })),
      clientId: `${role} ${topic}`, username: "owner", password: "key", clean: false, reconnectPeriod: 50,
      properties: { sessionExpiryInterval: 600, topicAliasMaximum: 4 },
    }).on("error", () => {}); // a lost host, which it gets over by itself
  const [subscriber, publisher, count] = [connect("subscriber"), connect("publisher"), { sent: 0, got: 0 }];
  subscriber.on("message", (from, payload) => {
    if (from !== topic || Number(payload) !== count.got++) throw new Error(`${topic}: got ${payload} on ${from} in place of ${count.got - 1}`);
  });
  await subscriber.subscribeAsync(topic, { qos: 2 });
  count.timer = setInterval(() => publisher.publish(topic, String(count.sent++), { qos: 2 }), 20);
  return count;
}

(async () => {
  const counts = await Promise.all(Object.keys(ports).flatMap((protocol) => [pair(protocol, 4), pair(protocol, 5)]));
  for await (const _ of readline.createInterface({ input: process.stdin })) {
    const marks = counts.map((count) => count.sent + 5);
    await until(() => counts.every((count, i) => count.got >= marks[i]));
    console.log("flowing");
  }
  counts.forEach((count) => clearInterval(count.timer));
  await until(() => counts.every((count) => count.got === count.sent));
  console.log("complete");
  process.exit(0);
})();
