millrace_layer(kafka USES millrace_server millrace_publication rdkafka protobuf curl crypto
               PRECOMPILE catalog/model/state.h format/readers/record_reader.h)
