millrace_layer(kafka USES millrace_server millrace_publication rdkafka avro protobuf curl crypto)
